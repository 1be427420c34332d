sojourn_module(store USES results TESTS_USE io fakes samples)
target_link_libraries(input_store_bench PRIVATE rocksdb)
