"""The metrics of a real cluster."""

import re

from tests.gateway.helpers import ALERT_RULES_FILE


def test_cluster_reports_every_metric_of_the_alert_rules(cluster):
    names = set(re.findall(r"^splitserve:\w+", cluster.read_metrics(), re.MULTILINE))
    assert set(re.findall(r"splitserve:\w+", ALERT_RULES_FILE.read_text())) <= names
    assert cluster.get_counter("log_commit_seconds") > 0
