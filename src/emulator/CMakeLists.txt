# The scenario files are compiled in, so that an installed binary finds them by name.
file(GLOB scenario_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/*/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scenario_files})
set(entries "")
foreach(file ${scenario_files})
  cmake_path(GET file STEM name)
  cmake_path(GET file PARENT_PATH folder)
  cmake_path(GET folder FILENAME group)
  file(READ ${file} text)
  string(APPEND entries "{\"${group}\", \"${name}\", R\"toml(${text})toml\"},\n")
endforeach()
file(CONFIGURE OUTPUT built_in_scenarios.inc CONTENT "@entries@" @ONLY)

sojourn_module(emulator USES packet results tomlplusplus::tomlplusplus
               CUTS traffic)
target_include_directories(emulator PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
