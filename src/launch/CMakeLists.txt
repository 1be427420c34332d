sojourn_module(launch USES api etcd)
