sojourn_module(config USES base tomlplusplus::tomlplusplus)
