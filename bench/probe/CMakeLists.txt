sojourn_module(probe_benchmarks USES emulator probe)
if(NOT SOJOURN_SANITIZE)
  target_link_libraries(fast_bench PRIVATE PkgConfig::jemalloc)
endif()
