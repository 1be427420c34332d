sojourn_module(results USES match Boost::json OpenSSL::Crypto TESTS_USE samples)
sojourn_vector_code(delay_stats.cpp sketch.cpp)
