"""browser_demo.py, and the Flows list and the API's flow rows under the same names."""
import collections
import sys
import urllib.parse

try:
    from rig.browser_demo import CONTROL, FLAGS, SOJOURN, main, need, share_of, wait_for  # noqa: F401
except Exception as error:
    print(f"no verdict: {error}")
    sys.exit(2)

FIELDS = ("src", "dst", "proto", "src_port", "dst_port")


def flow_of_row(row):
    return tuple(str(row["flow"][name]) for name in FIELDS)


def flow_of_line(line):
    link = next(link["href"] for link in line["links"] if "#/flow?" in link["href"])
    settings = dict(urllib.parse.parse_qsl(link.partition("?")[2]))
    return tuple(settings[name] for name in FIELDS)


def rows_by_flow(rig, **question):
    flows = collections.defaultdict(list)
    for row in rig.rows("flows", **question):
        flows[flow_of_row(row)].append(row)
    return dict(flows)
