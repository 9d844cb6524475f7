"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZc*^=AHv3-?o+45*wttPv<00fA&_6-}?-WN%u@r<v=*8hLUEjCG17AN$0BQ72~B3Xr6vd%e~S?HIS_4T%0Eg$LrdG"
    b"{`uybJKv!KB|e6h4#ky?yBU`T4fm*`GfxO&p`7KD4WM-ZTCBJxN%h`}eauZ#c>}R5M^#k`zk2{wya-!zCo8Y&Ugpl37a"
    b"3cIkcy=7s1U`T@u&h)dPBN1N0C<LBM^`Q>yv`k00BB&5aHuXy+LTO_akdwni0F2m37pHnV?15)(<f=(m8IPBo_zfQ)V-"
    b"^3!%`~7WC+rOUJs-lQG_nf)2Nq^aO*ITMV_YbZ;er<1d@4FrkgY&^)UiYW?wXPK$;BoNoJc+)z<<#S-NF&m6gb5+^@r("
    b"UK4$tm<>mW`F#FW68*uxQjY7fICD~VJD5ymL_LR^QPKh1~o0j&QSy)SOTdOm+2SD{7C;P}I*R|rIX2aZ>52L>1gQTiDI"
    b"^1F{$hQE0>D(N54#yKKifL%=E5<m8K8(q%Il3pL}W_A_EDe8Za!NuilmKWv0!#chghtYgq<~RHP(TBnN^Wiwm%IBTE2`"
    b"?`{j3-x<I3u^#zKhN#=i{@>U_8yrd+U$rayXn0rb#}VCFzFVjDPz0aX9?x;{C;VlvX!if)D3c_OXNxMi+s8z8Vhg8^Ju"
    b"hN@wGU-kG9^Mgy+(o<d|h7!NN7^Lf44FYrm&k!O@1AUP7VAf6R*S}a$u`_D2-+RI9qefOI(DkxWVcfdUReuCFi`?gv^b"
    b"92`=Ub|^)wJ^@kGsG*02-eN@?obAk`@Nk_qcqQxF#h#0pZ12szj<;*Wo`6gNlE{sqEh2ESl^s8A+<X6AXSPG6=mP!m)a"
    b"Cy$kOVatN}j6+qZA;7jA#wzJ2TXw{M#^ZtZhJa6+3;P=GVcdA;p-EIA`3Q>&w}J*6K%J_7fk<`?bZwfo)MZy{*aO5ql`"
    b"V;Oi#jujNmfQh;T0v#8Ad&sedE*z$!Yb$p^QArFOf0Xc6f&qpJS+z=o{?xz)UCxV@hW+DYUMe?a7=&SlTPJvf!Bs9@`("
    b"NJw{L_?FPOsm+`{z~W_W$P1o4-uJ{BPd;?XMS^d;jg*zrVfo`@cDhU3(A(L4=hP)Qg{{<3hUr@81v4Vz>Ufy04)>xL9o"
    b"94@J%wPYURNT=2z<^GF!ZbH2Rq?eT?;fO6YA;OFsl6lMCF{y%+KSC&MnqeGuo4Hw)&5U(4dH~@fFJCQ}ZXuyv)p*DCNL"
    b"i@HAFv{~yYlj1Pxn2rrighK6!UpK$ZyTfRU@l<abatxO(6pzUZ7)&brr1;(m8d5T+1APm06o6XZd?1lv*p9eOF=fv8|C"
    b"rsj}!kyR$b#L$<Q7YbrePM+y$&;*Bm=LON$(%-46Ck#z|oXsYL9cPrOEUd2R`!c5B;DfZb+a+X*ynytS?YFECShilGel"
    b"2ds!UJTb@<7_xgGOrUDy%_ka+J%=q${1b+=IL*qPFu%SZCx{5g7d}rjgh9S&<za3m^ym+(7qiq(+3z}>2D8#lvQ9E0C0"
    b"KAYou=6Nd!1pMz7e;{ET@W--UTFo-EQA5(}D;F0AY8pUNf0veuzD|GEBMWk2sjafVfVQk^wy=>l6Q!#;(qWsKb^%ts1R"
    b">+>>=<BoJ6)DrOT>M6uWp`f5{)r^7O?YXj7lR-3l2-~xB;AmB9j^)58_J;;5nF#|ii(Kh8L{esMWwIjG|f2^ftx?A9bj"
    b"U`YI?snCJLsWD3AmR2OjSb+UW<Sg?CX>lDhzq9nm?2?2pLZY}29q%D+>qGfCzys&QtfGrf*=g+52@ZCf{<y>fn2wSFqq"
    b"#{Q<g9u*G72FtY+T&F^x+Nepwj5oi)Ov2QmakQ|p;|sReky$}pV2s&kA56r>aXTn)$5U4}0A07Bs`$rM1~E`6^YUu?ZK"
    b"OOVi<><@|Aw=G2^FAw;^^8|rlbkB&a!TgLw3EqO^m9p~mM#`E2Ng)McyZs%1!9o}g6-cRyVFu%?QJ~q1Gp_-j5T9i*R^"
    b"IZYurbEfZ%-%w$#>$wxjsn3FV~CO%WtghWt6hwLTlL{`p%X{_6WXfO$EBQw~I!>@$Q-ij=y<Y7*C&{mR`C<?&=mIWbw4"
    b"H><9aQUP(`|UzQT;Gr!h#3+(ph!AqE5Ed8{s)DQU;z6x~7j*Ct*Y`}SoC@uupkP3HC6vl;7$M@|BQBvqvn=p@FmS5E8k"
    b"HMa;jb~bc@aRLyjvk=LQcM4epcQ_9CAc@=JjGD|mKu3_ZFE^M7%`WB;@4;r&I@ez8C!14PYwWxXY*V@PTJCMUf8Psct}"
    b"^{a2EmeaSoYN7$0sbF5!V;nfdMYPCh|<Wrz0ShcpJ1KV_}8=O7zSym+sSSDz7E9@GN7Z{`A)+Z!`4Y;o^KIOSKuZ17?F"
    b";2!$0?J5XxvavQ;5V7)zG1~EbKPXeyE;7WbJq>Rgk6(+M&PT*;tzr7TzVDQmusn1gqR7L-OW(WuR&(z4_cNf!uJY?!vw"
    b"#R|ZXP_qJt}46b>*f!<=1d<c{vWs^??+#(J0u01D}sa!3xZnTwDwWgW=UA*`unk=5RO|Pa^f2IpAe3AitW8k7s&~JVL2"
    b"8^VZ9@?1Vqc(~EB9^NVf$_{G*fzi5MC__F8am#6ZkMBaQ4C;l0Iyu6ysGFuYu_dl7=VIN|{6$f{cY&Z(y9CNeFdiH#qL"
    b">UqlC3~3ErI&(UcS1sckvj7ze%(n=pG7O7{Mq<pOLv%FwvNhshw18sU$uw70(UKFj+cdo4qq+foN$o9eme0F&ef_`fPR"
    b"EmV&UQ)qq1JX0L-+?((ss45z8|X1*JH!o(Q1~cM@PvSLzLe@!Pwuv1qWlLYno9=0t0p7l(4k_BWR9X@9?Lou?$tcz@?8"
    b"ZRVDx=!h~bxlsj8j_tze8YQ&vUaRib;}<hVHR8wh*I+OSaM@=h^=vvziQ5nxOr}ZM^*b_y*=(BHqG7Q=^>R8GOb0Zwfo"
    b"Sg^IvS0IL&!Bt%K`vK;&eo6cY+q)Ov8X*Fq^P|_&gs@v33Z!L$+XO;QeDxD*%Wxn<EAWVCgU*t()MEj*~6KFHHnwFu(s"
    b"(eVXC2>LuNbk`#%$pMX!oz&fK}5elNDq^uNlKPQW$6tN6v$4y2*kEX~4flpb66z~U$&pss59pOt>5ME|^zs95}YMdP5W"
    b"8sZhX|f(ax|kz{qx^U!&QQq}&T3bGm7Lia*~1ah(q`!Wg}Y8J<7b%vWV3>`;6P6Kl~R*Ex%IywA{*rbI>A&nYv5qCi{)"
    b"I@ef?*TpD<X}DFyHMY<qJH>B)2p@`qY!!%F5POX*hO*a3#~M$4iF{cXh$B+i(Q&=%xZx|IMBRt<E;gm&qT{ta&bIkQtV"
    b"EB(X#a5T%=7U0q1BVB-m=V}_4OSgUb5Bm&e_3?`j8l0V-U1ja@2pElX3H1C6FKM-e`CD27_tO_?7G8kTVwr;<a5OEemH"
    b"XiGtF(!PhWVyx!RHu?6so-o>ttHCo$K&bM+j2r*~B^T0KR`c&3`h&%mav5QC4nmT>I4W=f*MC)~}_dcUc|%Vaq9QNYP6"
    b"~ZutsM=nq^7h##A9=5P()glHJZh`1D$c5I`#Al4B5g{v*qD_dZ=7qqP94D=VQF+hI^VzMQ=cMu^lf&ls-d!7_55dZhYK"
    b"Qkn=M+etmiKv#|9SCn0(8j_vg180Q&|V9tkTzDDdvLxjlhqvrh!E8a%nwad3n<7{vx4!TNZB?3Ft)#)4EFE3+`BMYEa3"
    b"Mx&X`#nXRna-zCV3Ua?Gmr;>Y(JaVo&~ED|SZ0pKHMQE5QVt$)544uhiU5%<pzS2p6A=iWc5fGPS{h4hVAf8`3o=~Jav"
    b"kWaL$ywf3R-fTeo@0E?l;04w;{*6{!886|UM|1)7?sr`X_=)+miEY8@0L=b<%CD5L*6|C?;-UrL@6c>sbijYerc<iYeM"
    b"Djwp2~=xUWDWXeqi}8=hd?Z$DF}WwtpDaaexPA_wU`++hE%0K73JZD<Lg_Uewj1fC*sLc^NP%sahyE0b!+rpNRj%XBko"
    b"5`iJ-lGL`~8_=M^1dzhmWVyXdpN{DKdqqEI-WUU0?yHybAkB$oc=oJ9eK>J#nN<lzqy=uLByz%zCwfUmwA62a&URYIaJ"
    b"iV7<4fT9oddEXQr@Q-~g=6S{PW9)i0P;-BFe*B5fINzk0f3YrKMn?o%M#GpKZes8=@G_M&LMxEHPMg&tR*$v&wVAD+OI"
    b"Df|BGhh#kbG3tYClKimg`;G|J-}!e|NO*_Rr1@coA-np5C#@~8h-m=m^gQxsv8H!sxV+X5W8P2EH-ik@G@+Lgdy35WuE"
    b"(tmRf(;=(3rGWbUo8g`wQ=^vtCj@g1;6iQn1mV5I%cKAQ6sl?b3zba;5`aR|CA_ZrO@+IB*!lD{e*G`*2DDl"
)


def chances() -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(TABLE)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
