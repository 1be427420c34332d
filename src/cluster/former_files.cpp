#include "cluster/former_files.h"

#include <zstd.h>

#include <algorithm>
#include <ranges>

namespace sojourn::cluster {
namespace {

/// An edit of a few lines takes about 100 bytes.
constexpr size_t most_former_bytes = size_t{1} << 20;
constexpr size_t bytes_beside_a_difference = 16;

/// Empty if it fails, which text_before() takes for damage.
Bytes difference_of(std::string_view text, std::string_view successor) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), successor.data(), successor.size());
  Bytes room(ZSTD_compressBound(text.size()));
  const size_t size = ZSTD_compress2(context.get(), room.data(), room.size(), text.data(), text.size());
  return {room.data(), room.data() + (ZSTD_isError(size) != 0 ? 0 : size)};
}

Result<std::string> text_before(std::string_view successor, const FormerFile& file) {
  const ByteView frame = file.difference.view();
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), &ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), successor.data(), successor.size());
  std::string text(std::min<size_t>(size, config::largest_file_bytes), ' ');
  if (size != text.size() ||
      ZSTD_decompressDCtx(context.get(), text.data(), text.size(), frame.data(), frame.size()) != size)
    return fail("version {} of the network file is damaged", file.version);
  return text;
}

Result<config::NetworkPtr> parsed(const std::string& text, uint64_t version, const config::History& known) {
  const auto same = std::ranges::find_if(known, [&](const config::Version& one) { return one.network->text == text; });
  if (same != known.end()) return same->network;
  return config::parse_network(text, fmt::format("version {} of the network file", version));
}

}  // namespace

void keep_as_former(FormerFiles& former, std::span<const config::Revision> revisions, const config::Revision& next) {
  for (size_t index = 0; index < revisions.size(); ++index) {
    const auto& [version, in_force_from, text] = revisions[index];
    if (!former.empty() && version <= former.back().version) continue;
    const config::Revision& successor = index + 1 < revisions.size() ? revisions[index + 1] : next;
    former.push_back({version, in_force_from, revisions.front().version, difference_of(text, successor.text)});
  }
  size_t bytes = 0;
  const auto is_too_much = [&](const FormerFile& file) {
    bytes += file.difference.size() + bytes_beside_a_difference;
    return bytes > most_former_bytes;
  };
  former.erase(former.begin(), std::find_if(former.rbegin(), former.rend(), is_too_much).base());
}

Result<config::History> NetworkFiles::history_at(uint64_t version) const {
  if (version == newest_version) return history;
  if (former.empty() && revisions.size() > 1) {
    NetworkFiles whole{newest_version, history};
    keep_as_former(whole.former, std::span(revisions).first(revisions.size() - 1), revisions.back());
    return whole.history_at(version);
  }
  const auto asked = std::ranges::find(former, version, &FormerFile::version);
  if (asked == former.end()) {
    return fail("this cluster has no version {} of the network file; its oldest is {} and its newest {}", version,
                former.empty() ? newest_version : former.front().version, newest_version);
  }
  config::History then;
  std::string text = history.back().network->text;
  for (const FormerFile& file : std::views::reverse(former)) {
    if (file.version < asked->oldest_beside_it) break;
    SOJOURN_TRY(text_before(text, file).map([&](std::string earlier) { text = std::move(earlier); }));
    const bool was_withdrawn = !then.empty() && file.in_force_from >= then.back().since;
    if (file.version > version || was_withdrawn) continue;
    auto network = parsed(text, file.version, history);
    SOJOURN_TRY(network);
    then.push_back({file.in_force_from, std::move(*network)});
  }
  std::ranges::reverse(then);
  return then;
}

}  // namespace sojourn::cluster
