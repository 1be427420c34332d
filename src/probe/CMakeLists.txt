find_package(civetweb REQUIRED)
sojourn_module(probe USES batch io prometheus-cpp::core civetweb::civetweb-cpp TESTS_USE fakes)
