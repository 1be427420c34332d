// The XDP program in the kernel, with its memory mapped into this process.
#pragma once

#include "base/descriptor.h"
#include "packet/xdp/core_rings.h"

namespace sojourn::packet {

class XdpProgram {
 public:
  /// With rings for a link of that speed. An error is a clause that says why XDP cannot be had.
  [[nodiscard]] static Result<XdpProgram> load(std::optional<uint32_t> link_mbps);
  /// The same for one of the entry points in program.bpf.c.
  [[nodiscard]] static Result<XdpProgram> load_named(std::string_view entry, std::optional<uint32_t> link_mbps);

  /// In the driver, never in the kernel's slow emulation. It comes off with this object, or when the process dies.
  [[nodiscard]] Result<> attach(int interface_index);
  void detach() { attachment_ = Descriptor(); }

  [[nodiscard]] const XdpMemory& memory() const { return memory_; }

 private:
  XdpProgram() = default;

  XdpMemory memory_;
  std::vector<std::shared_ptr<void>> mappings_;
  Descriptor program_;
  Descriptor attachment_;
};

}  // namespace sojourn::packet
