#include "packet/membership.h"

#include "base/codec.h"

namespace sojourn::packet {
namespace {

constexpr uint8_t igmp = 2;
constexpr uint8_t pim = 103;

enum MessageType : uint8_t {
  igmp1_report = 0x12,
  igmp2_report = 0x16,
  igmp2_leave = 0x17,
  igmp3_report = 0x22,
  pim2_join_prune = 0x23,
  pim2_graft = 0x26,
  mld_query = 130,
  mld1_report = 131,
  mld1_done = 132,
  mld2_report = 143,
};

class MessageReader {
 public:
  MessageReader(const IpPacket& packet, Nanos stamp, const SiteTable& sites, SiteTable::Index home)
      : in_(ByteView(packet.transport, packet.held)), stamp_(stamp), ipv6_(packet.ipv6), sites_(sites), home_(home) {}

  std::vector<GroupSign> read(bool is_pim) && {
    const auto type = in_.fixed<uint8_t>();
    in_.raw(3);
    if (is_pim) {
      if (type == pim2_join_prune || type == pim2_graft) read_joins_and_prunes();
    } else if (type == igmp3_report || type == mld2_report) {
      read_group_records();
    } else if (type == igmp1_report || type == igmp2_report || type == igmp2_leave) {
      note_if_read(address(), type != igmp2_leave);
    } else if (type == mld1_report || type == mld1_done) {
      in_.raw(4);
      note_if_read(address(), type == mld1_report);
    }
    return std::move(signs_);
  }

 private:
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
        if (!reads_own_source() && (includes || type == allow || type == block)) note(group, type != block);
      }
      in_.raw(4 * extra_words);
    }
  }

  void read_joins_and_prunes() {
    in_.raw(2 + address_bytes_ + 1);  // The upstream neighbour, and a reserved byte.
    const size_t groups = in_.fixed<uint8_t>();
    in_.raw(2);
    constexpr uint32_t any_source = 0x200;  // The address is then the rendezvous point's.
    for (size_t left = groups; left > 0 && !in_.failed(); --left) {
      in_.raw(4);  // Each address follows its family, encoding, flags and length.
      const Address group = address();
      const size_t joins = number();
      const size_t prunes = number();
      for (size_t source = 0; source < joins + prunes && !in_.failed(); ++source) {
        const bool is_for_all = (__builtin_bswap32(in_.fixed<uint32_t>()) & any_source) != 0;
        if (!reads_own_source() || is_for_all) note(group, source < joins);
      }
    }
  }

  /// Other sites join and prune what this one sends, which says nothing of what it wants.
  bool reads_own_source() {
    const ByteView source = in_.raw(address_bytes_);
    return !in_.failed() && sites_.find(source.data(), ipv6_) == home_;
  }

  size_t number() { return __builtin_bswap16(in_.fixed<uint16_t>()); }

  Address address() {
    Address whole{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, UINT8_MAX, UINT8_MAX};
    std::ranges::copy_backward(in_.raw(address_bytes_), whole.end());
    return whole;
  }

  void note_if_read(const Address& group, bool is_wanted) {
    if (!in_.failed()) note(group, is_wanted);
  }

  /// A host that changes source, or a router that changes tree, joins and leaves in one message, and wants the group.
  void note(const Address& group, bool is_wanted) {
    auto sign = std::ranges::find(signs_, group, &GroupSign::group);
    if (sign == signs_.end()) sign = signs_.insert(sign, {stamp_, group, GroupSign::left});
    if (is_wanted) sign->kind = GroupSign::joined;
  }

  ByteReader in_;
  Nanos stamp_;
  bool ipv6_;
  size_t address_bytes_ = ipv6_ ? 16 : 4;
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
  for (const GroupSign& sign : MessageReader(packet, stamp, sites_, home_).read(is_pim)) {
    const SiteTable::Index table = ways_.table_of(sign.group);
    // A hub's routers join on behalf of its spokes.
    if (ways_.receives(table) && !(is_pim && sign.kind == GroupSign::joined && ways_.serves_receivers(table)))
      out.push_back(sign);
  }
}

void GroupWatch::note_arrival(IpPacket packet, Nanos stamp, std::vector<GroupSign>& out) {
  constexpr size_t places = 1024;
  constexpr Nanos gap = 100ms;
  last_arrivals_.resize(places);
  const Address group = packet.flow().dst;
  GroupSign& last = last_arrivals_[hash_value(FlowKey{.dst = group}) % places];
  // A stamp that runs backwards wraps round, and so is due too.
  const uint64_t since = static_cast<uint64_t>(stamp.count()) - static_cast<uint64_t>(last.stamp.count());
  if (last.group == group && since < gap.count()) return;
  last = out.emplace_back(GroupSign{stamp, group, GroupSign::arrived});
}

}  // namespace sojourn::packet
