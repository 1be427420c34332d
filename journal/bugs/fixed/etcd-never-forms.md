# etcd never formed on second addresses, or with a proxy variable

State: fixed.

A model tester found both by reading etcd's source. In each case no write succeeded in 25 s, and only etcd's own log said why.

**Cause.** etcd refuses a peer whose source address is not in its certificate. That is so for a member named by its machine's second address, or behind a NAT. etcd also obeys `https_proxy`, even between members.

**Fix.** `sojourn etcd` turns off the check of source addresses, and clears every variable that ends in `_proxy`. Both ends still need a certificate from etcd's authority, and the caller still checks the name of the member that it calls. The check kept nobody out of the data: any such certificate opens the clients' port from anywhere.

etcd 3.6 dropped `experimental-` from the option's name (its pull 19362). So `sojourn etcd` first tries the new name with `--version`. Only 3.4.23 was run, which takes the old one.

| Not chosen | Why |
|---|---|
| Naming every source address in `certs` | It worked, but the operator must know them, and a NAT's can change. |
| Leaving hosts out of members' certificates | Callers check them. |

**Test.** `tests/system/test_etcd_networks.py`.
