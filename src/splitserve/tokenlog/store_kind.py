"""The stores that a log node can run. Commands import this module when they start."""

import enum


class StoreKind(enum.StrEnum):
    JOURNAL = "journal"
    # Keeps the log readable by etcd's tools. It is not the default, because a fault of its leader
    # stalls every stream. Select it to postpone the migration. See journal/log-stores.md.
    ETCD = "etcd"


DEFAULT_STORE_KIND = StoreKind.JOURNAL
