sojourn_module(demo USES analyze emulator launch
               CUTS load)
