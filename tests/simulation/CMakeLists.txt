sojourn_module(simulation USES cluster probe emulator fakes
               CUTS plan)
if(SOJOURN_SANITIZE)
  target_compile_definitions(simulation_test PRIVATE SOJOURN_SANITIZED)
else()
  target_link_libraries(simulation PUBLIC PkgConfig::jemalloc)
endif()

add_executable(simulate simulate_main.cpp)
target_link_libraries(simulate PRIVATE simulation CLI11::CLI11)
