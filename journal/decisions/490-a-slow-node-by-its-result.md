# 490. A slow node is judged by its result
