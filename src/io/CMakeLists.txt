sojourn_module(io USES base OpenSSL::SSL TESTS_USE fakes)
if(NOT SOJOURN_SANITIZE)
  target_link_libraries(io_test PRIVATE PkgConfig::jemalloc)
endif()
