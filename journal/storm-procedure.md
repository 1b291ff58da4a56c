# Making the storm valid and cheap

[The last run](storm-table-1.md) took 360 core-hours, of which the load itself took 140, and its generators caused most of its invalid orders.
