sojourn_module(io USES base OpenSSL::SSL)
