sojourn_module(results USES match Boost::json OpenSSL::Crypto TESTS_USE samples)
