#pragma once

#include "base/salvaged.h"

namespace sojourn::store {
using sojourn::Salvaged;
}
