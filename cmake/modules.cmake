# sojourn_module(NAME [USES libraries...] [TESTS_USE libraries...] [TEST_PARTS count] [CUTS paths...] [TEST_CUTS paths...])
#
# Builds the current folder and its subfolders. A file's ending gives its role:
#   *_test.cpp   goes into the test program NAME_test
#   *_bench.cpp  is a benchmark program of its own
#   *_fuzz.cpp   is a libFuzzer program of its own
#   *_main.cpp   is left for the caller
#   other *.cpp  goes into the library NAME
# The cuts divide the library and the tests into units (units.cmake). Add one where a unit outgrows about 16 files.
function(sojourn_module name)
  cmake_parse_arguments(arg "" "TEST_PARTS" "USES;TESTS_USE;CUTS;TEST_CUTS" TEST_PARTS 4 ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  foreach(role test bench fuzz)
    set(${role}_sources ${sources})
    list(FILTER ${role}_sources INCLUDE REGEX "_${role}\\.cpp$")
  endforeach()
  list(FILTER sources EXCLUDE REGEX "_(test|bench|fuzz|main)\\.cpp$")

  if(sources)
    add_library(${name} STATIC)
    sojourn_add_units(${name} "${sources}" "${arg_CUTS}")
    target_link_libraries(${name} PUBLIC ${arg_USES})
  else()
    add_library(${name} INTERFACE)
    target_link_libraries(${name} INTERFACE ${arg_USES})
  endif()

  if(test_sources)
    add_executable(${name}_test)
    sojourn_add_units(${name}_test "${test_sources}" "${arg_TEST_CUTS}")
    target_link_libraries(${name}_test PRIVATE ${name} ${arg_TESTS_USE} GTest::gmock_main rapidcheck)
    target_compile_options(${name}_test PRIVATE -O1)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    # Tests run from the repository's root, so that they find fixtures by relative path.
    # Each program runs in parts, since under a sanitizer the longest would otherwise leave most cores idle.
    math(EXPR last_part "${arg_TEST_PARTS} - 1")
    foreach(part RANGE ${last_part})
      add_test(NAME ${name}.${part} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
      set_tests_properties(${name}.${part} PROPERTIES LABELS unit ENVIRONMENT
                           "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=${arg_TEST_PARTS};GTEST_SHARD_INDEX=${part}")
    endforeach()
  endif()

  foreach(source ${bench_sources})
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE ${name} ${arg_TESTS_USE} benchmark::benchmark)
  endforeach()

  if(SOJOURN_FUZZ)
    foreach(source ${fuzz_sources})
      cmake_path(GET source STEM program)
      add_executable(${program} ${source})
      target_link_libraries(${program} PRIVATE ${name} ${arg_TESTS_USE} -fsanitize=fuzzer)
    endforeach()
  endif()
endfunction()

# For files whose loops must become vector code (src/base/vectors.h). At -O2 alone, g++ leaves most such loops as they are.
# Call it before sojourn_module, which then keeps them out of units.
function(sojourn_vector_code)
  set_source_files_properties(${ARGN} PROPERTIES COMPILE_OPTIONS "-ftree-vectorize;-fopenmp-simd")
endfunction()

include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
