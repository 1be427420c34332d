sojourn_module(simulation USES cluster probe emulator fakes)

add_executable(simulate simulate_main.cpp)
target_link_libraries(simulate PRIVATE simulation CLI11::CLI11)
