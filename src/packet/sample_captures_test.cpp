// The public captures in ../shared/captures, against the counts that tshark gave for them.
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "packet/dissect.h"

namespace sojourn::packet {
namespace {

const std::filesystem::path folder = "../shared/captures";

struct Counted {
  size_t frames = 0;
  size_t ip_packets = 0;
  size_t tunnelled = 0;
};

Counted count(const std::string& file) {
  Counted counted;
  const auto capture = or_throw(open_capture(folder / file));
  for (CaptureBlock block; !block.ended;) {
    block = or_throw(capture->read(1s));
    for (const Frame& frame : block.frames) {
      IpPacket outer;
      IpPacket inner;
      ++counted.frames;
      if (find_packet(frame, outer) != Found::ip) continue;
      ++counted.ip_packets;
      if (find_tunnelled(outer, inner) == Found::ip) ++counted.tunnelled;
    }
  }
  return counted;
}

class SampleCaptures : public testing::Test {
 protected:
  void SetUp() override {
    if (!exists(folder)) GTEST_SKIP() << folder << " is absent";
  }
};

TEST_F(SampleCaptures, HaveTheCountsOfTheManifest) {
  // tshark numbers some blocks that are not packets, and dissects frames that have no stamp.
  const std::map<std::string, size_t> other_records{{"pcapng-le-test202.pcapng", 3},
                                                    {"two-point/retis-test_events_packets.pcap", 1}};
  const std::map<std::string, size_t> unstamped{{"pcapng-le-test010.pcapng", 4},
                                                {"pcapng-le-test101.pcapng", 1},
                                                {"pcapng-le-test201.pcapng", 1},
                                                {"pcapng-le-test202.pcapng", 2}};
  const auto allowance = [](const auto& table, const std::string& file) {
    return table.contains(file) ? table.at(file) : 0;
  };

  std::ifstream manifest(folder / "MANIFEST.tsv");
  size_t files = 0;
  std::string line;
  for (std::getline(manifest, line); std::getline(manifest, line); ++files) {
    std::istringstream row(line);
    std::array<std::string, 5> fields;
    for (std::string& field : fields) std::getline(row, field, '\t');
    const std::string& file = fields[0];
    const Counted counted = count(file);
    EXPECT_EQ(counted.frames + allowance(other_records, file), std::stoul(fields[3])) << file;
    EXPECT_EQ(counted.ip_packets + allowance(unstamped, file), std::stoul(fields[4])) << file;
  }
  EXPECT_EQ(files, 88);
}

TEST_F(SampleCaptures, TunnelsAreOpened) {
  for (const auto& [file, packets] : std::map<std::string, size_t>{
           {"pcpp-GrePackets.cap", 2},
           {"tcpdump-vxlan.pcap", 8},
           {"zeek-gre-sample.pcap", 40},
           {"tcpdump-vxlan_port_8472.pcap", 8},
           {"zeek-erspanIII.pcap", 2},
           {"tcpdump-ipv6-srh-ext-header.pcap", 1},
           {"zeek-vxlan-encapsulated-http.pcap", 12},
           {"zeek-erspan.pcap", 238},
           {"tcpdump-mpls-over-udp.pcap", 2},
           {"tcpdump-erspan-type-i-4.pcap", 96},
           {"zeek-ping6-in-ipv4.pcap", 10},
           {"zeek-gre-within-gre.pcap", 628},
           {"zeek-geneve-47101.pcap", 24},
       }) {
    EXPECT_EQ(count(file).tunnelled, packets) << file;
  }
}

}  // namespace
}  // namespace sojourn::packet
