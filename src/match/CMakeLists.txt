sojourn_vector_code(fate/plain.cpp input/group_table.cpp input/regular_groups.cpp rows/tally.cpp)
sojourn_module(match USES clock TESTS_USE emulator
               CUTS fate/loss/caught_signs fate/loss/left_group fate/loss/rewritten fate/twins/habits fate/twins/trailing
                    input/lookalikes legs/ legs/renamed notices/disputes rows/
               TEST_CUTS fate/loss/cover fate/twins/ fate/twins/wildcards o)
target_link_libraries(matcher_bench PRIVATE PkgConfig::jemalloc)
