apiVersion: v2
name: tidewell
description: Hosts many small SQLite databases, which cost nothing while idle.
version: 0.1.0
