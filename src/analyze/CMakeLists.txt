sojourn_module(analyze USES probe results
               CUTS placement)
