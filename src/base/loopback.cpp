#include "base/loopback.h"

#include <boost/algorithm/string/predicate.hpp>

#include "base/flow.h"

namespace sojourn {

bool is_loopback(std::string_view host) {
  if (boost::iequals(host, "localhost") || boost::iends_with(host, ".localhost")) return true;
  const auto address = parse_address(host);
  return address && (is_ipv4(*address) ? (*address)[12] == 127 : *address == *parse_address("::1"));
}

}  // namespace sojourn
