sojourn_module(base USES Boost::headers fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
target_compile_definitions(base PUBLIC SOJOURN_VERSION="${PROJECT_VERSION}")
