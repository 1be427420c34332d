sojourn_module(match USES clock TESTS_USE emulator)
target_link_libraries(matcher_bench PRIVATE PkgConfig::jemalloc)
