sojourn_module(packet USES config OpenSSL::Crypto ZLIB::ZLIB PkgConfig::bpf
               CUTS interface ring_merge
               TEST_CUTS merge_signs)

# The XDP program is compiled for the kernel's virtual machine, and built into the binary. libbpf needs the -g.
set(xdp ${CMAKE_CURRENT_SOURCE_DIR}/xdp)
add_custom_command(
  OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/xdp_program.o
  COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -fdebug-prefix-map=${xdp}=. -fdebug-compilation-dir=. -c ${xdp}/program.bpf.c -o program.bpf
  COMMAND ld -r -b binary -z noexecstack -o xdp_program.o program.bpf
  DEPENDS ${xdp}/program.bpf.c ${xdp}/layout.h)
target_sources(packet PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/xdp_program.o)
