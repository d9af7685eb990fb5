#!/bin/sh
# Mastra needs Node.js 22 or later. This puts one at .node/bin/node: the PATH's if that will do, or else conda-forge's.
set -eu
[ ! -x .node/bin/node ] || exit 0
if node -e 'process.exit(parseInt(process.versions.node) < 22 ? 1 : 0)'; then
  mkdir -p .node/bin
  ln -sf "$(command -v node)" .node/bin/node
else
  micromamba create -q -y -p "$PWD/.node" -c conda-forge nodejs=22
fi
