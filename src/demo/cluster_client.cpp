#include "demo/cluster_client.h"

#include <algorithm>

namespace sojourn::demo {
namespace {

constexpr int64_t largest_page = 50'000;

}  // namespace

ClusterClient::ClusterClient(Apis apis, size_t first, Nanos timeout)
    : apis_(std::move(apis)), current_(first % apis_.size()) {
  for (api::ClientSettings& api : apis_) api.timeout = timeout;
}

Result<std::string> ClusterClient::get(const api::Target& target) {
  if (!client_) {
    Result<api::Client> client = api::Client::open(apis_[current_]);
    SOJOURN_TRY(client);
    client_ = std::move(*client);
  }
  Result<std::string> body = client_->get(target.text());
  if (!body) move_on();
  return body;
}

Result<api::Page> ClusterClient::get_page(const api::Target& target) {
  Result<api::Page> page = get(target).and_then(api::parse_page);
  if (page && !page->unavailable.empty()) move_on();
  return page;
}

Result<std::vector<results::Row>> ClusterClient::get_rows(const api::Target& target) {
  Result<std::vector<results::Row>> rows = read_pages(target);
  for (size_t asked = 1; !rows && asked < apis_.size(); ++asked) rows = read_pages(target);
  return rows;
}

Result<std::vector<results::Row>> ClusterClient::read_pages(const api::Target& target) {
  std::vector<results::Row> rows;
  std::optional<std::string> cursor;
  do {
    api::Target next = target;
    next.add("limit", largest_page);
    if (cursor) next.add("cursor", *cursor);
    Result<api::Page> page = get_page(next);
    SOJOURN_TRY(page);
    if (!page->unavailable.empty()) return fail("unavailable: {}", page->unavailable.front());
    std::ranges::move(page->rows, std::back_inserter(rows));
    cursor = page->next;
  } while (cursor);
  return rows;
}

void ClusterClient::move_on() {
  client_.reset();
  current_ = (current_ + 1) % apis_.size();
}

}  // namespace sojourn::demo
