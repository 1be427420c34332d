#include "packet/membership.h"

#include "base/codec.h"
#include "config/routes.h"
#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

constexpr uint8_t igmp = 2;
constexpr uint8_t pim = 103;

enum MessageType : uint8_t {
  igmp_query = 0x11,
  igmp1_report = 0x12,
  igmp2_report = 0x16,
  igmp2_leave = 0x17,
  igmp3_report = 0x22,
  pim2_hello = 0x20,
  pim2_join_prune = 0x23,
  pim2_graft = 0x26,
  mld_query = 130,
  mld1_report = 131,
  mld1_done = 132,
  mld2_report = 143,
};

/// IGMPv3 and MLDv2 give a long time as a flag, 3 bits of exponent and a mantissa.
uint32_t response_time_in(uint32_t code, int mantissa_bits) {
  const uint32_t exponent = code >> mantissa_bits;
  if (exponent < 8) return code;
  return (code - ((exponent - 1) << mantissa_bits)) << (exponent - 8 + 3);
}

class MessageReader {
 public:
  MessageReader(const IpPacket& packet, Nanos stamp, const DeclaredWays& ways, const SiteTable& sites,
                SiteTable::Index home)
      : in_(ByteView(packet.transport, packet.held)),
        stamp_(stamp),
        ipv6_(packet.ipv6),
        ways_(ways),
        sites_(sites),
        home_(home) {}

  std::vector<GroupSign> read(bool is_pim) && {
    const auto type = in_.fixed<uint8_t>();
    const auto code = in_.fixed<uint8_t>();
    in_.raw(2);
    if (is_pim) {
      if (type == pim2_join_prune || type == pim2_graft) read_joins_and_prunes();
      if (type == pim2_hello) read_hello();
    } else if (type == igmp_query) {
      read_query(code, 4, 100ms);
    } else if (type == mld_query) {
      const size_t long_code = number();
      in_.raw(2);
      read_query(long_code, 12, 1ms);
    } else if (type == igmp3_report || type == mld2_report) {
      read_group_records();
    } else if (type == igmp1_report || type == igmp2_report || type == igmp2_leave) {
      note_if_read(address(), type != igmp2_leave);
    } else if (type == mld1_report || type == mld1_done) {
      in_.raw(4);
      note_if_read(address(), type == mld1_report);
    }
    for (GroupSign& sign : signs_) sign.is_from_router = is_pim;
    // The senders that a message refuses must be known before its join for all the others, and those that it leaves
    // wanted before its leave of the group.
    std::ranges::stable_partition(signs_, [](const GroupSign& sign) { return sign.source.has_value(); });
    std::ranges::stable_partition(signs_, [](const GroupSign& sign) { return sign.sender.has_value(); });
    return std::move(signs_);
  }

 private:
  /// After a leave, a router asks whether anyone else wants the group, and waits as long as the query says.
  void read_query(uint32_t code, int mantissa_bits, Nanos unit) {
    const Address group = address();
    if (in_.failed() || !config::is_multicast({group, 128})) return;
    in_.raw(1);
    const bool is_of_the_last_version = !in_.failed();
    const uint32_t units = is_of_the_last_version ? response_time_in(code, mantissa_bits) : code;
    signs_.push_back({.stamp = stamp_, .group = group, .patience = units * unit});
  }

  /// Routers wait for a prune to be overridden as long as the slowest on their link says (RFC 7761, 4.3.3).
  void read_hello() {
    constexpr size_t lan_prune_delay = 2;
    constexpr size_t delay_bits = 0x7fff;
    while (!in_.failed()) {
      const size_t option = number();
      const size_t length = number();
      if (option != lan_prune_delay || length != 4) {
        in_.raw(length);
        continue;
      }
      const size_t propagation_ms = number() & delay_bits;
      const size_t override_ms = number();
      if (!in_.failed()) signs_.push_back({.stamp = stamp_, .patience = (propagation_ms + override_ms) * Nanos(1ms)});
    }
  }

  /// IGMPv3 and MLDv2 differ only in the size of an address.
  void read_group_records() {
    enum : uint8_t { is_include = 1, is_exclude, to_include, to_exclude, allow, block };
    in_.raw(2);
    for (size_t left = number(); left > 0 && !in_.failed(); --left) {
      const auto type = in_.fixed<uint8_t>();
      const size_t extra_words = in_.fixed<uint8_t>();
      const size_t sources = number();
      const Address group = address();
      if (type == is_exclude || type == to_exclude) note_if_read(group, true);
      const bool includes = type == is_include || type == to_include;
      if (includes && sources == 0) note_if_read(group, false);
      for (size_t source = 0; source < sources && !in_.failed(); ++source) {
        const Address host = address();
        if (includes || type == allow || type == block) note_source(group, host, type != block);
        if ((type == is_exclude || type == to_exclude) && !in_.failed())
          note({.group = group, .sender = host, .is_restated = type == is_exclude}, false);
      }
      if (type == to_include && !in_.failed()) note({.group = group, .sender = Address()}, false);
      in_.raw(4 * extra_words);
    }
  }

  void read_joins_and_prunes() {
    encoded_address(0);  // The upstream neighbour.
    in_.raw(1);
    const size_t groups = in_.fixed<uint8_t>();
    in_.raw(2);
    constexpr uint8_t any_source = 2;  // The address is then the rendezvous point's.
    constexpr uint8_t shared_tree = 1;
    for (size_t left = groups; left > 0 && !in_.failed(); --left) {
      const Address group = encoded_address(2).first;
      const size_t joins = number();
      const size_t prunes = number();
      for (size_t source = 0; source < joins + prunes && !in_.failed(); ++source) {
        const auto [host, flags] = encoded_address(2);
        if ((flags & any_source) != 0) {
          note_all_sources(group, source < joins);
        } else {
          note_source(group, host, source < joins, (flags & shared_tree) != 0);
        }
      }
    }
  }

  /// An address of PIM's, and its flags. It follows its family, its encoding and `flag_bytes` more. Attributes may come
  /// after it (RFC 5384).
  std::pair<Address, uint8_t> encoded_address(size_t flag_bytes) {
    constexpr uint8_t with_attributes = 1;
    constexpr uint8_t last_attribute = 0x40;
    in_.raw(1);
    const auto encoding = in_.fixed<uint8_t>();
    const ByteView flags = in_.raw(flag_bytes);
    const std::pair read(address(), flags.empty() ? uint8_t{0} : flags[0]);
    for (bool has_more = encoding == with_attributes; has_more && !in_.failed();) {
      has_more = (in_.fixed<uint8_t>() & last_attribute) == 0;
      in_.raw(in_.fixed<uint8_t>());
    }
    return read;
  }

  /// Other sites join and prune what the home site sends, which says nothing of what it wants.
  [[nodiscard]] SiteTable::Index site_of(const Address& source) const {
    return in_.failed() ? SiteTable::no_site : sites_.find(&source[source.size() - address_bytes_], ipv6_);
  }

  size_t number() { return __builtin_bswap16(in_.fixed<uint16_t>()); }

  Address address() {
    Address whole{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, UINT8_MAX, UINT8_MAX};
    std::ranges::copy_backward(in_.raw(address_bytes_), whole.end());
    return whole;
  }

  void note_if_read(const Address& group, bool is_wanted) {
    if (!in_.failed()) note_all_sources(group, is_wanted);
  }

  void note_all_sources(const Address& group, bool is_wanted) {
    note({.group = group}, is_wanted);
    note({.group = group, .source = 0}, is_wanted);
  }

  void note_source(const Address& group, const Address& host, bool is_wanted, bool is_for_shared_tree = false) {
    const SiteTable::Index site = site_of(host);
    if (site == home_) return;
    note({.group = group}, is_wanted);
    if (site == SiteTable::no_site) return;
    note({.group = group, .is_for_shared_tree = is_for_shared_tree, .sender = host}, is_wanted);
    // Such a join only takes back a prune, and must not shield the source from the next.
    if (!(is_wanted && is_for_shared_tree))
      note({.group = group, .source = ways_.id_of(site), .is_for_shared_tree = is_for_shared_tree}, is_wanted);
  }

  /// A host that changes source, or a router that changes tree, joins and leaves in one message, and wants the group.
  void note(const GroupSign& leave, bool is_wanted) {
    auto sign = std::ranges::find_if(signs_, [&](const GroupSign& one) {
      return one.group == leave.group && one.source == leave.source && one.sender == leave.sender;
    });
    if (sign == signs_.end()) sign = signs_.insert(sign, leave);
    sign->stamp = stamp_;
    sign->is_for_shared_tree &= leave.is_for_shared_tree;
    if (is_wanted) sign->kind = GroupSign::joined;
  }

  ByteReader in_;
  Nanos stamp_;
  bool ipv6_;
  size_t address_bytes_ = ipv6_ ? 16 : 4;
  const DeclaredWays& ways_;
  const SiteTable& sites_;
  SiteTable::Index home_;
  std::vector<GroupSign> signs_;
};

}  // namespace

bool is_about_membership(const IpPacket& packet) {
  if (packet.proto != protocol::icmp6) return packet.proto == igmp || packet.proto == pim;
  const uint8_t type = packet.held > 0 && packet.fragment != Fragment::later ? packet.transport[0] : 0;
  return (type >= mld_query && type <= mld1_done) || type == mld2_report;
}

void GroupWatch::note_message(IpPacket packet, Nanos stamp, std::vector<GroupSign>& out) const {
  if (!is_about_membership(packet) || packet.fragment == Fragment::later) return;
  const bool is_pim = packet.proto == pim;
  for (const GroupSign& sign : MessageReader(packet, stamp, ways_, sites_, home_).read(is_pim)) {
    const SiteTable::Index table = ways_.table_of(sign.group);
    // A hub's routers join on behalf of its spokes.
    const auto is_for_spokes = [&] {
      return is_pim && sign.kind == GroupSign::joined && ways_.serves_receivers(table);
    };
    const bool is_for_any_group = sign.patience && is_pim;
    if (is_for_any_group ||
        (sign.source ? ways_.carries(table) : ways_.receives(table) && (sign.sender || !is_for_spokes())))
      out.push_back(sign);
  }
}

void GroupWatch::note_arrival(IpPacket packet, Nanos stamp, std::vector<GroupSign>& out) {
  constexpr size_t places = 1024;
  constexpr Nanos gap = 100ms;
  last_arrivals_.resize(places);
  const SiteTable::Index site = sites_.find(packet.src, packet.ipv6);
  const config::SiteId source = site != SiteTable::no_site ? ways_.id_of(site) : 0;
  const FlowKey flow = packet.flow();
  const GroupSign sign{stamp, flow.dst, GroupSign::arrived, source, hop_limit_of(packet)};
  GroupSign& last = last_arrivals_[(hash_value(FlowKey{.src = flow.src, .dst = flow.dst}) + sign.hop_limit) % places];
  // A stamp that runs backwards wraps round, and so is due too.
  const uint64_t since = static_cast<uint64_t>(stamp.count()) - static_cast<uint64_t>(last.stamp.count());
  if (last.group == sign.group && last.sender == flow.src && last.hop_limit == sign.hop_limit && since < gap.count())
    return;
  last = sign;
  last.sender = flow.src;
  if (ways_.receives(ways_.table_of(sign.group))) {
    out.push_back({stamp, sign.group, GroupSign::arrived});
    out.push_back({.stamp = stamp, .group = sign.group, .kind = GroupSign::arrived, .sender = flow.src});
  }
  if (source != 0) out.push_back(sign);
}

}  // namespace sojourn::packet
