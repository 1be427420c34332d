// What a report's evidence keeps of a network file.
//
// The common encoding goes by a struct's declaration, so if evidence held config::Network, each new key would make
// saved evidence unreadable. These have the layout that it had in 0.7.0, with the fields that reports never read left
// empty. Never change them, but to add a field as Since<>.
#pragma once

#include <map>

#include "config/network.h"

namespace sojourn::reports {

struct SavedSite {
  std::string name;
  config::SiteId id = 0;
  std::vector<Prefix> prefixes;
  double unread_link_mbps = 10;
  std::vector<config::ProbeId> probes;
  std::string unread_place;
  bool unread_assumption = false;
  std::vector<config::SiteId> via;
};

struct SavedProbe {
  std::string name;
  config::ProbeId id = 0;
  config::SiteId site = 0;
  config::Position position{};
  config::ClockSource unread_clock_source{};
  Nanos unread_clock_error{};
  std::string unread_clock_path;
  std::pair<double, double> unread_drifts;
  std::string carrier;
  std::string circuit;
};

struct SavedNetwork {
  std::string unread_text;
  uint32_t unread_one_in = 0;
  bool unread_is_auto = false;
  uint32_t unread_key_epoch = 0;
  Nanos unread_loss_wait{};
  std::vector<SavedSite> sites;
  std::vector<SavedProbe> probes;
  std::vector<config::Watch> watches;
  std::vector<uint32_t> empty_multicast;
  std::vector<uint32_t> empty_min_delays;
  std::vector<uint32_t> empty_collectors;
  std::vector<config::Sla> slas;
  std::vector<uint32_t> empty_maintenance;
  Nanos unread_seconds_kept{};
  Nanos unread_minutes_kept{};
  Nanos unread_hours_kept{};
  std::optional<uint64_t> unread_disk_cap;
};

/// Prefixes tell that a site was renamed, and filters that a watch was. Evidence must show no address, so each is
/// replaced by a number, which is the same in all the files that one saver is given.
class NetworkSaver {
 public:
  [[nodiscard]] SavedNetwork save(const config::Network& network);

 private:
  std::map<Prefix, uint32_t> prefixes_;
  std::map<config::FlowFilter, uint32_t> filters_;
};

/// `saved` may come from anyone. Nothing if it lacks what the reading of a network file ensures, and a report relies
/// on.
[[nodiscard]] std::optional<config::Network> restore_network(SavedNetwork saved);

}  // namespace sojourn::reports
