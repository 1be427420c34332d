// What the commands that read from the HTTP API have in common (docs/commands.md).
#pragma once

#include <functional>
#include <map>

#include "api/client.h"
#include "api/page.h"
#include "results/row_text.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace sojourn::cli {

struct ApiOptions {
  std::filesystem::path dir;
  std::vector<std::string> urls;
  std::filesystem::path token_file;
  std::filesystem::path authority;
};
void add_api_options(CLI::App& command, ApiOptions& options);

/// Asks one collector, and moves on to the next when it gets no answer, or one that is marked as partial.
class Collectors {
 public:
  /// With `persist`, it waits for as long as no collector answers. Throws, as do the other members.
  Collectors(const ApiOptions& options, bool persist);

  [[nodiscard]] std::string get(const api::Target& target);
  /// For the routes that may take long. It waits for as long as it takes, and logs the progress.
  [[nodiscard]] std::string await(api::Target target);
  /// Also moves on from one that answers, but is cut off from the rest.
  /// Adds a `limit` of at most `most_rows`, which falls while pages fail to arrive, unless the answer is `ranked`.
  [[nodiscard]] api::Page get_page(const api::Target& target, size_t most_rows, bool ranked,
                                   bool waits_for_rows = true);
  /// Whether some answer lacked results that no collector could reach.
  [[nodiscard]] bool has_fallen_short() const { return has_fallen_short_; }

 private:
  [[nodiscard]] std::string get(const std::function<api::Target()>& target);
  [[nodiscard]] Result<api::Client::Reply> wait_on(api::Target target);
  void show_progress(double share);

  size_t page_rows_;
  std::chrono::steady_clock::time_point shown_at_ = std::chrono::steady_clock::now();
  std::optional<double> progress_of_pages_;
  std::vector<api::Client> clients_;
  size_t current_ = 0;
  bool persist_;
  bool has_fallen_short_ = false;
};

/// Options that go to the API as the parameters of the same name, so that it alone judges their values.
using ApiParameters = std::map<std::string, std::string>;
[[nodiscard]] api::Target target_of(std::string path, const ApiParameters& parameters);

/// --start, --end, --last and --period.
/// An option that sets the parameter of the same name.
CLI::Option* pass_on(CLI::App& command, ApiParameters& parameters, const std::string& name, const std::string& help);
void add_window_options(CLI::App& command, ApiParameters& parameters);
/// Sites, segment and probe.
void add_path_filters(CLI::App& command, ApiParameters& parameters);
void add_flow_filters(CLI::App& command, ApiParameters& parameters);
void add_format_option(CLI::App& command, results::TextFormat& format);

struct RowOptions {
  ApiOptions api;
  ApiParameters parameters;
  bool follow = false;
  std::filesystem::path cursor_file;
  size_t limit = SIZE_MAX;
};
/// Everything in RowOptions but the limit and the filters on flows.
void add_row_options(CLI::App& command, RowOptions& options);

struct RowSink {
  /// Returns false if these rows, or those of the last `unsure_for`, may not have arrived. They then come again.
  std::function<bool(std::span<const results::Row>)> take;
  Nanos unsure_for{};
  /// How long ago the receiver was last known to run. Only the time until then counts towards `unsure_for`.
  std::function<Nanos()> silent_for = [] { return Nanos(); };
  /// If set, it is told the coverage of each page's rows before it takes them. Otherwise that is a warning.
  std::function<void(std::span<const results::Coverage>)> cover;
};

/// Hands over each page's rows. Throws at the end if some results were out of reach.
void read_rows(const RowOptions& options, results::RowKind kind, const RowSink& sink);

/// Adds `paths` or `flows`.
void add_listing_command(CLI::App& app, results::RowKind kind);

/// Throws if the text cannot be written.
void write_out(std::string_view text);

[[nodiscard]] std::string unseen_warning(std::string_view src_site, std::string_view dst_site);

}  // namespace sojourn::cli
