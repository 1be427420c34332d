# Each NAME_command.cpp defines add_NAME_command(CLI::App&), and main calls them all.
file(GLOB command_files CONFIGURE_DEPENDS *_command.cpp)
set(commands "")
foreach(file ${command_files})
  cmake_path(GET file STEM command)
  string(APPEND commands " X(add_${command})")
endforeach()
file(CONFIGURE OUTPUT commands.h CONTENT "#define SOJOURN_COMMANDS(X)${commands}\n")

sojourn_module(cli USES analyze api demo etcd launch probe CLI11::CLI11
               CUTS named)
add_executable(sojourn sojourn_main.cpp)
target_include_directories(sojourn PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(sojourn PRIVATE cli)
# A collector frees on one thread what it allocated on another, which glibc's allocator does slowly. Sanitizers bring
# their own.
if(NOT SOJOURN_SANITIZE)
  target_link_libraries(sojourn PRIVATE PkgConfig::jemalloc)
endif()
