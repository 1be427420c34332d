find_package(Boost 1.81 REQUIRED COMPONENTS url)
sojourn_module(api USES cluster io Boost::url OpenSSL::SSL prometheus-cpp::core TESTS_USE fakes)
