sojourn_module(etcd USES io Boost::json OpenSSL::Crypto)
