sojourn_module(base USES Boost::headers fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads
               CUTS record_file)  # It needs xxHash from the library, where flow.cpp inlines it.
target_compile_definitions(base PUBLIC SOJOURN_VERSION="${PROJECT_VERSION}")
