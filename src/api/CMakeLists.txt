set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
file(READ openapi.json openapi)
file(CONFIGURE OUTPUT openapi.h @ONLY CONTENT "constexpr std::string_view openapi_description = R\"json(@openapi@)json\";\n")

sojourn_module(api USES reports console io Boost::url OpenSSL::SSL PkgConfig::fixbuf prometheus-cpp::core TESTS_USE fakes samples
               CUTS http/ long
               TEST_CUTS metrics/)
target_include_directories(api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_sources(api_test PRIVATE ../cluster/rig_test.cpp)
