#include "packet/xdp/program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_link.h>
#include <sys/mman.h>

#include <cstring>

// The compiled program.bpf.c, under the linker's names.
extern const char xdp_object_begin asm("_binary_program_bpf_start");
extern const char xdp_object_end asm("_binary_program_bpf_end");

namespace sojourn::packet {

Result<XdpProgram> XdpProgram::load(std::optional<uint32_t> link_mbps) {
  auto quick = load_named("sojourn_capture", link_mbps);
  return quick ? std::move(quick) : load_named("sojourn_plain", link_mbps);
}

Result<XdpProgram> XdpProgram::load_named(std::string_view entry, std::optional<uint32_t> link_mbps) {
  libbpf_set_print(nullptr);
  const int cores = libbpf_num_possible_cpus();
  if (cores <= 0) return fail("/sys does not say how many cores there are");
  const size_t blocks = xdp_blocks_for(link_mbps, cores);
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(&xdp_object_begin, &xdp_object_end - &xdp_object_begin, nullptr), bpf_object__close);
  if (!object) return fail("libbpf cannot read the XDP program ({})", errno_text());
  bpf_program* chosen = nullptr;
  for (bpf_program* one = nullptr; (one = bpf_object__next_program(object.get(), one)) != nullptr;) {
    if (bpf_program__name(one) == entry) chosen = one;
    bpf_program__set_autoload(one, one == chosen);
  }
  const auto array = [&](const char* name) { return bpf_object__find_map_by_name(object.get(), name); };
  if (bpf_map__set_max_entries(array("cores"), cores) != 0 || bpf_map__set_max_entries(array("blocks"), blocks) != 0 ||
      bpf_object__load(object.get()) != 0) {
    if (errno == EPERM) return fail("XDP takes CAP_BPF and CAP_NET_ADMIN");
    return fail("the kernel refuses the XDP program, which needs Linux 5.18 and {} MiB ({})",
                blocks * sizeof(XdpBlock) >> 20, errno_text());
  }

  XdpProgram loaded;
  for (const char* name : {"pools", "cores", "blocks"}) {
    const size_t bytes = size_t{bpf_map__max_entries(array(name))} * bpf_map__value_size(array(name));
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, bpf_map__fd(array(name)), 0);
    if (start == MAP_FAILED) return fail("XDP's rings cannot be mapped ({})", errno_text());
    loaded.mappings_.emplace_back(start, [bytes](void* mapped) { munmap(mapped, bytes); });
  }
  loaded.memory_ = {static_cast<XdpPool*>(loaded.mappings_[0].get()),
                    {static_cast<XdpCore*>(loaded.mappings_[1].get()), static_cast<size_t>(cores)},
                    {static_cast<XdpBlock*>(loaded.mappings_[2].get()), blocks}};
  loaded.program_ = Descriptor(fcntl(bpf_program__fd(chosen), F_DUPFD_CLOEXEC, 0));
  return loaded;
}

Result<> XdpProgram::attach(int interface_index) {
  bpf_link_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf wants the padding clear too.
  options.sz = sizeof options;
  options.flags = XDP_FLAGS_DRV_MODE;
  attachment_ = Descriptor(bpf_link_create(program_.get(), interface_index, BPF_XDP, &options));
  if (!attachment_) return fail("its driver refuses XDP, at least with this MTU and these offloads ({})", errno_text());
  return {};
}

}  // namespace sojourn::packet
