sojourn_module(probe USES batch io prometheus-cpp::core TESTS_USE fakes GTest::gtest)
