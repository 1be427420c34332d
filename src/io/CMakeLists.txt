sojourn_module(io USES base OpenSSL::SSL TESTS_USE fakes
               CUTS tcp_socket thread)  # tcp_socket needs <linux/tcp.h>, which clashes with Asio's headers.
if(NOT SOJOURN_SANITIZE)
  target_link_libraries(io_test PRIVATE PkgConfig::jemalloc)
endif()
