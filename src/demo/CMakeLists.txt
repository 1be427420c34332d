sojourn_module(demo USES analyze emulator launch
               CUTS load players real_time)
