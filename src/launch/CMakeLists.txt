sojourn_module(launch USES config etcd)
