#include "cli/reading.h"

namespace sojourn::cli {

void add_paths_command(CLI::App& app) { add_listing_command(app, results::RowKind::path); }

}  // namespace sojourn::cli
