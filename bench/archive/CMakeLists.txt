sojourn_module(archive_load USES analyze emulator io samples store CLI11::CLI11)
if(NOT SOJOURN_SANITIZE)
  target_link_libraries(archive_bench PRIVATE PkgConfig::jemalloc)
endif()
