#include "cli/reading.h"

namespace sojourn::cli {

void add_flows_command(CLI::App& app) { add_listing_command(app, results::RowKind::flow); }

}  // namespace sojourn::cli
