// Compares the hop samples of a site's edges and hand-offs. They come from all of the site's lanes and lie in headers,
// which every verdict holds, so a tap that busy lanes show up is caught on the thin ones too.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// When `stage` missed packets that went on to its site's other stage. Both must be held for the window.
[[nodiscard]] std::vector<Blindness> audit_hops(const Window& window, Stage stage, Stage sibling);

}  // namespace sojourn::match
