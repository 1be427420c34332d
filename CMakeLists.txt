cmake_minimum_required(VERSION 3.25)
project(sojourn VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
# No NDEBUG: assertions stay on in production.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

set(SOJOURN_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")
option(SOJOURN_FUZZ "Build the libFuzzer targets (needs clang)" OFF)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong)
# g++ 12 raises these falsely inside std::vector, std::string and small_vector.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow$<SEMICOLON>-Wno-stringop-overread$<SEMICOLON>-Wno-restrict>)
# Each unit turns off a warning that only g++ has.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-unknown-warning-option>)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(SOJOURN_SANITIZE)
  # The plain build gives the warnings. Under a sanitizer g++ adds megabytes of false ones from Boost.
  add_compile_options(-w -O1 -fsanitize=${SOJOURN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${SOJOURN_SANITIZE})
endif()
if(SOJOURN_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/libraries.cmake)
include(cmake/units.cmake)
include(cmake/modules.cmake)
# In MiB, a little over what the largest unit takes.
if(SOJOURN_SANITIZE)
  sojourn_limit_jobs(2500)
else()
  sojourn_limit_jobs(1800)
endif()
enable_testing()
file(WRITE ${CMAKE_BINARY_DIR}/CTestCustom.cmake
     "set(CTEST_CUSTOM_POST_TEST [[\"${PROJECT_SOURCE_DIR}/scripts/list-skipped\" \"${CMAKE_BINARY_DIR}\"]])\n")

file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(list_file ${folders})
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/package.cmake)
