sojourn_module(batch USES packet PkgConfig::zstd TESTS_USE fakes)
sojourn_vector_code(slice_reader.cpp)
