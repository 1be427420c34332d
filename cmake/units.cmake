# Most of the time that a file takes to compile goes into the same headers and templates as its neighbours'. So
# neighbours are compiled together, as a unit: a generated file that includes them (journal/build-time.md).
#
# CMake's own UNITY_BUILD is not used. It fills units by count, so one new file shifts all the later ones, and it
# includes by absolute path, so ccache cannot share a unit between checkouts.

set(SOJOURN_ALONE "" CACHE STRING "Files whose path matches this expression are compiled alone, such as match/fate/loss")

# Gives `target` its sources. In order of path, a new unit starts at each of `cuts`, which need not name a file.
function(sojourn_add_units target sources cuts)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(${target} PRIVATE ${include_root})
  list(SORT cuts)
  set(units "")
  foreach(source ${sources})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${include_root} OUTPUT_VARIABLE included)
    get_source_file_property(own_options ${source} COMPILE_OPTIONS)
    if(own_options OR (SOJOURN_ALONE AND included MATCHES "${SOJOURN_ALONE}"))
      target_sources(${target} PRIVATE ${source})
      continue()
    endif()
    cmake_path(RELATIVE_PATH source OUTPUT_VARIABLE path)
    set(unit ${target})
    foreach(cut ${cuts})
      if(path STRGREATER_EQUAL cut)
        string(MAKE_C_IDENTIFIER ${target}_from_${cut} unit)
      endif()
    endforeach()
    list(APPEND units ${unit})
    list(APPEND members_of_${unit} ${included})
  endforeach()

  list(REMOVE_DUPLICATES units)
  foreach(unit ${units})
    list(TRANSFORM members_of_${unit} REPLACE ".+" "#include \"\\0\"  // NOLINT(bugprone-suspicious-include)\n")
    list(JOIN members_of_${unit} "" includes)
    # g++ takes an included file for a header, and warns of its file-local types.
    file(CONFIGURE OUTPUT units/${unit}.cpp @ONLY
         CONTENT "#pragma GCC diagnostic ignored \"-Wsubobject-linkage\"\n@includes@")
    target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/units/${unit}.cpp)
  endforeach()

  # Nothing needs this to be built. It lists each file in compile_commands.json, for editors and clang-tidy.
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${sources})
  foreach(property LINK_LIBRARIES INCLUDE_DIRECTORIES COMPILE_DEFINITIONS)
    set_property(TARGET ${target}_files PROPERTY ${property} $<TARGET_PROPERTY:${target},${property}>)
  endforeach()
endfunction()

# However many jobs are asked for, only as many compile at once as fit in memory, or in a container's share of it.
function(sojourn_limit_jobs mib_a_job)
  cmake_host_system_information(RESULT mib QUERY TOTAL_PHYSICAL_MEMORY)
  if(EXISTS /sys/fs/cgroup/memory.max)
    file(STRINGS /sys/fs/cgroup/memory.max allowed REGEX "^[0-9]+$")
    if(allowed)
      math(EXPR allowed "${allowed} >> 20")
      if(allowed LESS mib)
        set(mib ${allowed})
      endif()
    endif()
  endif()
  math(EXPR jobs "${mib} / ${mib_a_job}")
  if(jobs EQUAL 0)
    set(jobs 1)
  endif()
  set_property(GLOBAL PROPERTY JOB_POOLS compile=${jobs})
  set(CMAKE_JOB_POOL_COMPILE compile PARENT_SCOPE)
endfunction()
