#include "console/assets.h"

// `ld -b binary` gives each file a pair of symbols.
extern const char page_start[] asm("_binary_index_html_start");
extern const char page_end[] asm("_binary_index_html_end");
extern const char script_start[] asm("_binary_console_js_start");
extern const char script_end[] asm("_binary_console_js_end");
extern const char style_start[] asm("_binary_console_css_start");
extern const char style_end[] asm("_binary_console_css_end");

namespace sojourn::console {

std::optional<Asset> find_asset(std::string_view path) {
  if (path == "/") return Asset{"text/html; charset=utf-8", {page_start, page_end}};
  if (path == "/console.js") return Asset{"text/javascript; charset=utf-8", {script_start, script_end}};
  if (path == "/console.css") return Asset{"text/css; charset=utf-8", {style_start, style_end}};
  return std::nullopt;
}

}  // namespace sojourn::console
