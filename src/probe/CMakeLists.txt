sojourn_module(probe USES batch io prometheus-cpp::core TESTS_USE fakes GTest::gtest
               CUTS seal/file_clock seal/notice
               TEST_CUTS seal/clock_readings seal/live)
